#!/bin/sh
# Builds a tarball and a .deb for Linux in the given folder. Set GOARCH for another processor.
set -eu
umask 022
mkdir -p "$1"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

go=${GO:-go}
arch=$($go env GOARCH)
version=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/base/version/version.go)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

CGO_ENABLED=0 GOOS=linux $go build -trimpath -o "$root/usr/bin/" ./cmd/...

doc=$root/usr/share/doc/regioncheck
units=$root/usr/lib/systemd/system
mkdir -p "$doc" "$units" "$root/usr/lib/sysusers.d"
packaging/docs.sh "$doc"
cp packaging/systemd/sysusers.conf "$root/usr/lib/sysusers.d/regioncheck.conf"

# unit ROLE OPS_PORT [DATA_FOLDER [FLAG]]
unit() {
	needs=network-online.target
	if [ "$1" = verifier ]; then needs="$needs regioncheck-inspect-host.service"; fi
	sed -e "s|@NEEDS@|$needs|" -e "s|@FOLDERS@|regioncheck-$1${3:+ $3}|" \
		-e "s|@FLAGS@|--credentials /var/lib/regioncheck-$1${3:+ --data /var/lib/$3}${4:+ $4}|" \
		-e "s|@OPS_PORT@|$2|" -e "s|@ROLE@|$1|g" \
		packaging/systemd/regioncheck.service.in >"$units/regioncheck-$1.service"
}
unit ledger 9401 regioncheck-data
unit coordinator 9402 "" --max-notice=100s # within the unit's TimeoutStopSec
unit verifier 9403
cp packaging/systemd/*.service "$units/"

name=regioncheck-$version-linux-$arch
tar -C "$root" --owner=0 --group=0 --sort=name --transform "s|^usr|$name|" -czf "$out/$name.tar.gz" usr

# To Debian, a tilde marks what comes before a release, and a hyphen what comes after.
version=$(echo "$version" | tr - '~')
mkdir "$root/DEBIAN"
sed -e "s/@VERSION@/$version/" -e "s/@ARCH@/$arch/" packaging/debian/control.in >"$root/DEBIAN/control"
install -m 755 packaging/debian/postinst packaging/debian/prerm "$root/DEBIAN/"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/regioncheck_${version}_$arch.deb" >/dev/null

echo "$out/$name.tar.gz"
echo "$out/regioncheck_${version}_$arch.deb"
