# `make deb` sets the variables and fills STAGING_DIRECTORY with `make install`.
name: decoysplice
version: ${VERSION}
version_schema: none
arch: ${GOARCH}
section: net
maintainer: decoysplice maintainers
description: Honeynet front door that moves live sessions from cheap decoys to full machines
depends: [systemd]
recommends: [mmdebstrap, openssh-client]
contents:
  - {src: "${STAGING_DIRECTORY}/usr", dst: /usr, type: tree, expand: true}
scripts:
  postinstall: deploy/debian/postinst
