# shellcheck shell=bash disable=SC2034
# Shortens the start of a command. journal/cli-startup.md has the measurements.

# Sets client_jars and client_class_path to the jars in directory $1 that an HTTP client needs, and
# full_class_path to those and then the others. The JDK opens every jar on the class path to search
# it for service providers. The cache of a class path also serves each longer one.
list_jars() {
  local jar other_jars=()
  client_jars=()
  for jar in "$1"/*.jar; do
    case ${jar##*/} in
      fenceline-* | picocli-* | jackson-annotations-* | jackson-*-3.* | jspecify-* | fastutil-* | \
        arrow-format-* | flatbuffers-*)
        client_jars+=("$jar")
        ;;
      *) other_jars+=("$jar") ;;
    esac
  done
  local IFS=:
  client_class_path=${client_jars[*]}
  full_class_path=$client_class_path:${other_jars[*]}
}

# Records the JVM's ahead-of-time cache $1, unless another call has tried. Creating the log is the
# lock, and an interrupted training releases it.
record_startup_cache() (
  mkdir -p "${1%/*}" && set -o noclobber && : >"$1.log" || exit 0
  trap 'rm -f "$1".*' HUP INT TERM
  if "$JAVA_HOME/bin/java" "${java_options[@]}" -cp "$client_class_path" "-XX:AOTCacheOutput=$1.new" \
    io.fenceline.cli.StartupTraining </dev/null >>"$1.log" 2>&1 && [[ -s $1.new ]]; then
    sync "$1.new"
    mv -f "$1.new" "$1"
  fi
) 2>/dev/null

# Adds the cache for the jars in directory $1 to the array java_options, and records it at first
# use: in that directory if it is writable, and otherwise in the user's cache directory. The JVM
# would run old classes from a stale cache, so its name identifies the jars and the JDK.
add_startup_cache() {
  local checksum cache_file
  # shellcheck disable=SC2012
  checksum=$(LC_ALL=C TZ=UTC ls -niL "${client_jars[@]}" "$JAVA_HOME/lib/modules" | cksum)
  cache_file=$1/startup-${checksum%% *}.aot
  if [[ ! -r $cache_file && ! -w $1 && -n ${HOME:-} ]]; then
    cache_file=${XDG_CACHE_HOME:-$HOME/.cache}/fenceline/${cache_file##*/}
  fi
  [[ -e $cache_file.log ]] || record_startup_cache "$cache_file"
  if [[ -r $cache_file ]]; then
    # The JVM would report a cache that it cannot use on stdout, among the command's data.
    java_options+=("-XX:AOTCache=$cache_file" '-Xlog:aot*=off,cds*=off')
    # The JVM would compile all that was hot in the training, which a short command never repays.
    java_options+=(-XX:+IgnoreUnrecognizedVMOptions -XX:+UnlockDiagnosticVMOptions)
    java_options+=(-XX:-AOTReplayTraining)
  fi
}
