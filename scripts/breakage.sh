# What mutants.sh and guards.sh share. They source it from the repository's root.
# The sources are not touched: each breakage is a build overlay. AT_ONCE of them run side by side, by default one for each core.
wanted=${1:-} at_once=${AT_ONCE:-$(nproc)} tried=0
scratch=$(mktemp -d)
trap 'wait; rm -rf "$scratch"' EXIT
touch "$scratch/noticed"
echo '| Breakage | The test that notices |'
echo '|---|---|'

# breakage NAME FILE OLD NEW PACKAGE ARGUMENT...: the arguments go to the script's function `notices`.
breakage() {
	local source
	source=$(<"$2")
	if [[ $source != *"$3"* ]]; then
		echo "$1: $2 no longer has: $3" >&2
		exit 1
	fi
	[[ $1 =~ $wanted ]] || return 0
	while (($(jobs -pr | wc -l) >= at_once)); do
		wait -n || true
	done
	tried=$((tried + 1))
	try "$1" "$2" "${source/"$3"/"$4"}" "${@:5}" &
}

# try NAME FILE SOURCE PACKAGE ARGUMENT...
try() {
	local own=$scratch/$tried failed= otherwise='**none**'
	mkdir "$own"
	printf '%s\n' "$3" >"$own/mutant.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$2" "$own/mutant.go" >"$own/overlay.json"
	if go test -c -vet=off -gcflags=-dwarf=false -ldflags '-s -w' -tags "$tags" -overlay "$own/overlay.json" -o "$own/tests" "./$4"; then
		failed=$(cd "$4" && notices "${@:5}" || true)
	else
		otherwise='**it does not build**'
	fi
	rm -rf "$own"
	printf '| %s | %s |\n' "$1" "${failed:-$otherwise}"
	[[ -z $failed ]] || echo >>"$scratch/noticed"
}

# first_failure FLAG... names the first test that fails, and fails itself if there is none.
first_failure() {
	"$own/tests" -test.failfast -test.timeout 5m "$@" >"$own/output" 2>&1 || true
	grep -m1 -aoP '^--- FAIL: \K\S+' "$own/output"
}

finish() {
	wait
	local noticed
	noticed=$(wc -l <"$scratch/noticed")
	printf '\nTests noticed %d of %d.\n' "$noticed" "$tried"
	((noticed == tried))
}
