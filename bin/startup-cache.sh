# shellcheck shell=bash
# Halves the start-up time of a command with the JVM's ahead-of-time cache.

# Adds the cache for the jars in directory $1 to the array java_options, and records it at first use
# if the directory is writable. The JVM would run old classes from a stale cache, so its name
# identifies the jars and the JDK.
add_startup_cache() {
  local checksum cache_file
  # shellcheck disable=SC2012
  checksum=$(LC_ALL=C TZ=UTC ls -niL "$1"/*.jar "$JAVA_HOME/lib/modules" | cksum)
  cache_file=$1/startup-${checksum%% *}.aot
  # Creating the log is the lock: a concurrent or later call never repeats the training.
  if [[ ! -e $cache_file.log ]] && (set -o noclobber && : >"$cache_file.log") 2>/dev/null; then
    if "$JAVA_HOME/bin/java" "${java_options[@]}" "-XX:AOTCacheOutput=$cache_file.new" \
      io.fenceline.cli.StartupTraining </dev/null >"$cache_file.log" 2>&1 &&
      [[ -s $cache_file.new ]]; then
      mv -f "$cache_file.new" "$cache_file"
    fi
  fi
  if [[ -r $cache_file ]]; then
    # The JVM would report a cache that it cannot use on stdout, among the command's data.
    java_options+=("-XX:AOTCache=$cache_file" '-Xlog:aot*=off,cds*=off')
    # The JVM would compile all that was hot in the training, which a short command never repays.
    java_options+=(-XX:+IgnoreUnrecognizedVMOptions -XX:+UnlockDiagnosticVMOptions)
    java_options+=(-XX:-AOTReplayTraining)
  fi
}
