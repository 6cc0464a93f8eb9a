package io.fenceline.raft.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryCodecTest {
  @ParameterizedTest
  @CsvSource({"1, 10", "3, 0", "4, 0", "1024, 200", "4, 4400000"})
  void roundTripsCommands(int commandCount, int commandLength) {
    List<LoggedCommand<String>> commands =
        IntStream.range(0, commandCount)
            .mapToObj(index ->
                new LoggedCommand<>(new LogTime(index, -index), "a".repeat(commandLength) + index))
            .toList();

    ByteBuffer entry =
        EntryCodec.encodeEntry(commands.stream().map(LoggedCommand::encode).toList());

    assertThat(EntryCodec.decodeEntry(entry.asReadOnlyBuffer(), String.class)).isEqualTo(commands);
  }

  @Test
  void refusesUnknownFormatVersion() {
    byte[] entry = new LoggedCommand<>(LogTime.ZERO, "a").encode();
    entry[0] = 5;

    assertThatThrownBy(() -> EntryCodec.decodeEntry(ByteBuffer.wrap(entry), String.class))
        .hasMessageContaining("format_version=5");
  }
}
