#!/bin/sh
# Builds a container image in the given folder, as an OCI archive. It needs umoci, and no container engine or root.
# Set GOARCH for another processor.
set -eu
umask 022
mkdir -p "$1"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

go=${GO:-go}
arch=$($go env GOARCH)
version=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/base/version/version.go)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

CGO_ENABLED=0 GOOS=linux $go build -trimpath -o "$work/root/usr/bin/" ./cmd/regioncheck
install -D -m 644 -t "$work/root/etc/ssl/certs" /etc/ssl/certs/ca-certificates.crt # for the archive's bucket
install -D -m 644 -t "$work/root/usr/share/doc/regioncheck" LICENSE internal/draw/atlas/NOTICE
install -d -m 1777 "$work/root/tmp" # for the commands that open a backup
tar -C "$work/root" --owner=0 --group=0 --sort=name -cf "$work/layer.tar" etc tmp usr

image=$work/layout:$version
umoci init --layout "$work/layout"
umoci new --image "$image"
umoci raw add-layer --image "$image" "$work/layer.tar"
umoci config --image "$image" --os linux --architecture "$arch" --config.user 65532:65532 --config.entrypoint /usr/bin/regioncheck
umoci gc --layout "$work/layout"
tar -C "$work/layout" -cf "$out/regioncheck-$version-linux-$arch.oci.tar" .
echo "$out/regioncheck-$version-linux-$arch.oci.tar"
