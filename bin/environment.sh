# shellcheck shell=bash disable=SC2034
# Shared by the scripts in this directory: selects a JDK and keeps a checkout's build current.

readonly MIN_JAVA_VERSION=25
root_directory=$(cd "${BASH_SOURCE[0]%/*}/.." && pwd -P)
module_options=(
  --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  --add-opens=java.base/java.nio=ALL-UNNAMED
)

exit_with_error() {
  printf 'fenceline: %s\n' "$*" >&2
  exit 1
}

# Reads the version from the JDK's release file, which is faster than starting the JVM.
is_supported_jdk() {
  local pattern='JAVA_VERSION="([0-9]+)'
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ $pattern ]] &&
    ((BASH_REMATCH[1] >= MIN_JAVA_VERSION))
}

# Exports JAVA_HOME: the current one, the JDK on PATH, or one in a usual directory.
select_jdk() {
  is_supported_jdk "${JAVA_HOME:-}" && return
  local java_on_path candidate
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    {,~}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "No JDK $MIN_JAVA_VERSION or later is in JAVA_HOME, on PATH or in the usual" \
    "directories. Install one, for example from https://adoptium.net, and set JAVA_HOME."
}

# A directory is newer too when a file in it was deleted or renamed.
is_build_current() {
  local stamp_file=$root_directory/target/launcher/$1/build.stamp
  [[ -f $stamp_file && -z $(find "$root_directory"/{pom.xml,*/pom.xml,*/src/main} \
    -newer "$stamp_file" -print -quit) ]]
}

# Locks the file that descriptor 9 names until the calling subshell exits. macOS has no flock(1).
lock_descriptor() {
  if command -v flock >/dev/null; then
    flock 9
  else
    perl -e 'flock(STDIN, 2) or die $!' <&9
  fi
}

# Builds module $1 and copies its jars to target/launcher/$1. The copies are replaced and never
# rewritten, so a later build does not disturb running nodes.
build_module() {
  local launcher_directory=$root_directory/target/launcher
  local new_directory=$launcher_directory/$1.new log_file=$launcher_directory/build.log
  # The benchmarks use the engine's test fixtures, so their build compiles the tests.
  local skip_option=-Dmaven.test.skip
  [[ $1 != benchmarks ]] || skip_option=-DskipTests
  command -v mvn >/dev/null ||
    exit_with_error "Building needs Apache Maven 3.8 or later: install it and put mvn on PATH."
  echo "Building Fenceline..." >&2
  rm -rf "$new_directory" "${root_directory:?}/$1/target/lib"
  mkdir "$new_directory"
  touch "$new_directory/build.stamp"
  if ! (cd "$root_directory" && mvn -B -q -T 1C -Dquick $skip_option -pl "$1" -am package) \
    </dev/null >"$log_file" 2>&1; then
    tail -n 40 "$log_file" >&2
    exit_with_error "The build failed; its output is in $log_file."
  fi
  cp "$root_directory/$1"/target/lib/*.jar "$new_directory"
  "$JAVA_HOME/bin/java" -cp "$new_directory/*" io.fenceline.cli.ClassVersionUpgrade \
    "$new_directory"/picocli-*.jar
  rm -rf "${launcher_directory:?}/$1"
  mv "$new_directory" "$launcher_directory/$1"
}

# Concurrent callers wait for one build.
update_build() {
  is_build_current "$1" && return
  mkdir -p "$root_directory/target/launcher"
  (
    lock_descriptor
    is_build_current "$1" || build_module "$1"
  ) 9>"$root_directory/target/launcher/build.lock"
}
