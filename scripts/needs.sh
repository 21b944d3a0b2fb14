#!/usr/bin/env bash
# Gets the programs that `make test` runs besides Go, on Debian or Ubuntu. Where it cannot, it says what to run.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=$PWD/bin/tools
PATH=$PATH:$tools

# Each command, and the package that has it.
declare -A installed=([gcc]=build-essential [curl]=curl [spin]=spin [node]=nodejs [npm]=npm [strace]=strace)
# Without dbus-x11, apt gives Chromium a session bus by installing systemd and a system bus.
installed[chromium]="chromium dbus-x11"
# Installing Prometheus would also start it, now and at every boot. So its programs are only unpacked, into bin/tools.
declare -A unpacked=([prometheus]=prometheus [promtool]=prometheus)

has() {
	command -v "$1" >/dev/null || { [[ $1 == chromium ]] && { has chromium-browser || has google-chrome; }; }
}

# lacking prints the packages of a table whose commands are missing.
lacking() {
	local -n table=$1
	for command in "${!table[@]}"; do
		has "$command" || echo "${table[$command]}"
	done | sort -u | xargs
}

give_up() {
	printf '\nmake test cannot get what it needs: %s.\n%s\n\n' "$1" "$2" >&2
	exit 1
}

install=$(lacking installed)
[[ -n $install$(lacking unpacked) ]] || exit 0
has apt-get || give_up "this is not Debian or Ubuntu" "Install these, and run it again: $install $(lacking unpacked)"

if [[ -n $install ]] || ! apt-cache show prometheus >/dev/null 2>&1; then
	root=(env DEBIAN_FRONTEND=noninteractive)
	if ((EUID != 0)); then
		root=(sudo "${root[@]}")
		# At a terminal, sudo may ask for a password.
		has sudo && { sudo -n true 2>/dev/null || { [[ -t 0 ]] && sudo -v; }; } ||
			give_up "it is not root" "Run this, and then make test again:
  sudo apt-get update${install:+ && sudo apt-get install --no-install-recommends $install}"
	fi
	"${root[@]}" apt-get update -q || echo "Some package lists are out of date. Trying those that there are." >&2
	# shellcheck disable=SC2086 # It is a list.
	"${root[@]}" apt-get install -qy --no-install-recommends $install
fi

if apt-cache show promtool 2>/dev/null | grep '^Filename:' >/dev/null; then
	unpacked[promtool]=promtool # Newer releases have split the package.
fi
[[ -n $(lacking unpacked) ]] || exit 0
download=$(mktemp -d)
trap 'rm -rf "$download"' EXIT
# shellcheck disable=SC2046 # It is a list.
(cd "$download" && apt-get download -q -o APT::Sandbox::User="$(id -un)" $(lacking unpacked)) ||
	give_up "Prometheus could not be downloaded" "Run sudo apt-get update, and then make test again."
mkdir -p "$tools"
for package in "$download"/*.deb; do
	dpkg-deb --extract "$package" "$download"
done
for command in "${!unpacked[@]}"; do
	has "$command" || cp "$download/usr/bin/$command" "$tools/"
done
