# shellcheck shell=bash
# For the benchmarks that hold each of two sample servers to cores of its own. The caller sets minitable, cluster and
# sample_cores before it sources this, and then fills the arrays settings, for 'cluster start', and options, for 'workload'.
# shellcheck disable=SC2154
read -r -a settings <<<"${SETTINGS:-}"
mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | awk -F - '{ for (i = $1; i <= $NF; i++) print i }')
other_cores=$(IFS=, && echo "${cores[*]:2*sample_cores}")

# The last of an option's values counts, here and in 'minitable workload'.
option() { printf '%s\n' "${options[@]}" | tr '=' '\n' | grep --after-context 1 --line-regexp -- "$1" | tail -n 1; }

# require_stages PATTERN STAGE...
require_stages() {
  if [ $# -gt 1 ] && printf '%s\n' "${@:2}" | grep -vxE "$1" >&2; then
    echo "That is not a stage. The top of $0 lists them." >&2
    exit 2
  fi
}

# A node inherits the cores of the command that starts it, and sizes its threads by them.
start_on() {
  taskset --cpu-list "$1" "$minitable" cluster start --dir "$cluster" --sample-servers 2 --base-port "${BASE_PORT:-7400}" \
    "${settings[@]}" >/dev/null
}

start_sample_server() {
  start_on "$(IFS=, && echo "${cores[*]:($1-1)*sample_cores:sample_cores}")"
}

restart_sample_servers() {
  local server pid
  for server in 1 2; do
    pid=$(cat "$cluster/run/sample-$server/pid")
    kill "$pid"
    while ps -L -o stat= -p "$pid" | grep -v ^Z >/dev/null; do sleep 0.1; done
    start_sample_server "$server"
  done
}

start_pinned() {
  start_on "$other_cores"
  restart_sample_servers
}

workload() {
  taskset --cpu-list "$other_cores" "$minitable" workload --dir "$cluster" "${options[@]}" "$@"
}
