#!/usr/bin/env bash
# Packs a release: scripts/pack-release.sh FOLDER makes FOLDER.tar.gz. FOLDER/bin must hold the programs.
# The documents link to the clients, the contracts, the journal and the tests, so every tracked file goes with them.
set -euo pipefail
folder=$(realpath "$1")
cd "$(dirname "$0")/.."
git ls-files -z | tar --null --files-from=- -cf - | tar -xf - -C "$folder"
ln -s bin/belay "$folder/belay"
tar -czf "$folder.tar.gz" -C "$(dirname "$folder")" --owner=0 --group=0 "$(basename "$folder")"
