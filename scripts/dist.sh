#!/usr/bin/env bash
# Builds static archives and their checksums in dist/. For one commit and one Go
# version, their bytes do not depend on the directory, time, user or umask.
# Requires GNU tar.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

export CGO_ENABLED=0 GOOS=linux GOAMD64=v1 GOARM64=v8.0 GOFLAGS=-mod=readonly GOWORK=off LC_ALL=C
unset GOEXPERIMENT GZIP TAR_OPTIONS

if [[ -e .git ]]; then
	has_git=true
	timestamp=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
else
	echo "No .git found: the binaries name no commit, so they differ from those of a clone."
	has_git=false
	timestamp=${SOURCE_DATE_EPOCH:-0}
fi

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
rm -rf dist
mkdir dist

for architecture in amd64 arm64; do
	name=nerova-linux-$architecture
	GOARCH=$architecture go build -trimpath -buildvcs=$has_git -ldflags=-w -o "$staging_directory/$name/nerova" ./cmd/nerova
	cp -R LICENSE README.md CHANGELOG.md deploy docs "$staging_directory/$name/"
	tar --create --directory "$staging_directory" --format=ustar --sort=name --mtime="@$timestamp" \
		--owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX,a-s "$name" | gzip --no-name >"dist/$name.tar.gz"
done

cd dist
sha256sum -- *.tar.gz | tee SHA256SUMS
