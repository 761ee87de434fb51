# shellcheck shell=bash
# Runs the steps that .ci/run lists, side by side.
#
#   step NAME CORES COMMAND    adds a step. CORES is how many it has to itself, or "any" for a step that only computes.
#   run_steps                  runs the steps that were added, and returns once all have ended.
#   report                     prints each step's result and times, keeps that table in $logs/times.txt, and fails if any step did.
#
# A step starts as soon as its cores are free, in the order of the list. On a small machine it gets all that there are.
# A step with its own cores also has its own processes, so that none outlives it, and its own loopback network, so that
# no two steps meet at a port. `online=1 step ...` leaves it the machine's network.
# Its output goes to $logs/NAME.log, and is printed when it ends. Its temporary files are kept only if it fails.

logs=dist/ci
mkdir -p $logs
scratch=$(mktemp -d)
chmod 755 "$scratch" # some tests change their user

# The cores that no step has.
mapfile -t free < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
machine=${#free[@]}

waiting=() ended=() failed=()
declare -A running=() # the steps' names, by process id
declare -A needs commands networks cores began took

stop_steps() {
	for pid in "${!running[@]}"; do
		kill -KILL -- "-$pid" 2>/dev/null || true
	done
	rmdir "$scratch" 2>/dev/null || true
}

step() {
	waiting+=("$1")
	needs[$1]=0
	[ "$2" = any ] || needs[$1]=$(($2 < machine ? $2 : machine))
	commands[$1]=$3
	networks[$1]=${online:+machine}
}

start_step() {
	local name=$1 apart=() prelude=
	cores[$name]=${free[*]:0:${needs[$name]}}
	free=("${free[@]:${needs[$name]}}")
	if [ -n "${cores[$name]}" ]; then
		apart=(taskset --cpu-list "${cores[$name]// /,}" unshare --pid --fork --kill-child --mount-proc)
		[ "${networks[$name]}" = machine ] || { apart+=(--net) && prelude='ip link set lo up; '; }
	fi
	mkdir -m 1777 "$scratch/$name"
	began[$name]=$SECONDS
	echo "== $name starts at $SECONDS s${cores[$name]:+, on cores ${cores[$name]}}"
	# The trap notes the processor time that the step used. It also makes the shell stay as the first process, and reap orphans.
	prelude+="trap 'times >$PWD/$logs/$name.cpu' EXIT; "
	TMPDIR=$scratch/$name setsid "${apart[@]}" bash -euc "$prelude${commands[$name]}" </dev/null >"$logs/$name.log" 2>&1 &
	running[$!]=$name
}

# Prints the id of a step that has ended. `wait -n` can miss one that ended before it was called.
first_to_end() {
	while kill -0 $$ && sleep 0.2; do
		for pid in "${!running[@]}"; do
			kill -0 "$pid" 2>/dev/null || { echo "$pid" && return; }
		done
	done
}

await_a_step() {
	local pid name result=passed
	pid=$(first_to_end)
	wait "$pid" || result=FAILED
	name=${running[$pid]}
	unset "running[$pid]"
	took[$name]=$((SECONDS - began[$name]))
	ended+=("$name")
	# shellcheck disable=SC2086
	mapfile -t free < <(printf '%s\n' "${free[@]}" ${cores[$name]} | sed '/^$/d' | sort -n)
	echo "== $name $result in ${took[$name]} s"
	cat "$logs/$name.log"
	if [ $result = passed ]; then
		rm -rf "${scratch:?}/$name"
	else
		failed+=("$name")
	fi
}

run_steps() {
	local name later
	while [ $((${#waiting[@]} + ${#running[@]})) -gt 0 ]; do
		later=()
		for name in "${waiting[@]}"; do
			if [ "${needs[$name]}" -le ${#free[@]} ]; then
				start_step "$name"
			else
				later+=("$name")
			fi
		done
		waiting=("${later[@]}")
		await_a_step
	done
}

# Prints how many cores a step kept busy, on average.
busy_cores() {
	tr ms '  ' <"$logs/$1.cpu" | awk -v took="${took[$1]}" '{ used += 60 * ($1 + $3) + $2 + $4 } END { printf "%.1f", used / (took ? took : 1) }'
}

table_of_times() {
	local name result
	printf '\n%-18s %6s %6s %8s %6s\n' Step Cores Start Seconds Busy
	for name in "${ended[@]}"; do
		[[ " ${failed[*]} " = *" $name "* ]] && result=FAILED || result=
		printf '%-18s %6s %6s %8s %6s  %s\n' "$name" "${needs[$name]/#0/any}" "${began[$name]}" "${took[$name]}" "$(busy_cores "$name")" $result
	done
	echo "All took $SECONDS s on $machine cores."
}

report() {
	local name
	table_of_times | tee $logs/times.txt
	# The failures come last, since some systems keep only the end of the output.
	for name in "${failed[@]}"; do
		echo "== $name FAILED. Its output is in $logs/$name.log, and its files are in $scratch/$name."
		grep -E -m 4 -A 2 '^(--- FAIL|FAIL|panic:|WARNING: DATA RACE)' "$logs/$name.log" | cut -c -300 | grep . || tail -n 12 "$logs/$name.log"
	done
	echo "steps: $((${#ended[@]} - ${#failed[@]})) passed, ${#failed[@]} failed"
	[ ${#failed[@]} = 0 ]
}
