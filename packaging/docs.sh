#!/bin/bash
# Copies the documents into the given folder. A link to a file that only the source has becomes that file's path, as text.
set -euo pipefail
mkdir -p "$1/api"
out=$(cd "$1" && pwd -P)
cd "$(dirname "$0")/.."
cp -R README.md CHANGELOG.md LICENSE internal/draw/atlas/NOTICE docs "$out/"
cp api/openapi.yaml "$out/api/"
cp --parents packaging/nginx.conf "$out/"

for page in README.md CHANGELOG.md $(find docs -name '*.md'); do
	for link in $(grep -oE '\]\([^):#][^):]*\)' "$page" | sed 's/^](//; s/)$//' | sort -u); do
		target=$(realpath -e --relative-to=. "$(dirname "$page")/${link%%#*}") # It fails on a link that is dead in the source too.
		if [ ! -e "$out/$target" ]; then
			sed -i -z -E "s|\[([^][]*)\]\(${link//./\\.}\)|\1 (\`$target\` in the source)|g" "$out/$page"
		fi
	done
done
