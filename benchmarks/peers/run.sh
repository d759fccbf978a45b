#!/usr/bin/env bash
# Runs compare_peers.py as root, in a network namespace that has only a loopback interface.
# Usage: run.sh build/bin tierq|tierq-modeled|ceph|minio [OPTION...]
#
# It needs xfsprogs, FUSE, loop devices, the memory controller of cgroup v1 and 10 GB of memory. MinIO is conda-forge's
# minio-server, on PATH. Ceph is Debian's, on PATH or in the root file system CEPH_ROOT. For Ceph 18 on Debian 12:
#   debootstrap --variant=minbase trixie "$CEPH_ROOT"
#   printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$CEPH_ROOT/usr/sbin/policy-rc.d"
#   chroot "$CEPH_ROOT" apt-get install -y --no-install-recommends ceph-mon ceph-mgr ceph-osd radosgw
set -euo pipefail

if [[ -n ${CEPH_ROOT:-} ]]; then
  mkdir -p "$CEPH_ROOT/wrappers"
  for program in ceph ceph-mon ceph-mgr ceph-osd monmaptool radosgw radosgw-admin; do
    install /dev/stdin "$CEPH_ROOT/wrappers/$program" <<EOF
#!/bin/sh
exec unshare --mount sh -ec '
  for path in /dev /proc /sys /tmp; do mount --rbind "\$path" "\$CEPH_ROOT\$path"; done
  PATH=/usr/bin:/usr/sbin exec chroot "\$CEPH_ROOT" $program "\$@"' sh "\$@"
EOF
  done
  PATH=$CEPH_ROOT/wrappers:$PATH
fi
ulimit -n "$(ulimit -H -n)"
export TMPDIR=/tmp PYTHONDONTWRITEBYTECODE=1
exec unshare --net --mount bash -c 'ip link set lo up && exec python3 "$@"' bash "$(dirname "$0")/compare_peers.py" "$@"
