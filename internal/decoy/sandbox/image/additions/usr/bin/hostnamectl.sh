#!/bin/bash
case $1 in
hostname | set-hostname | --static | --transient)
	[[ $2 ]] || exec hostname
	hostname "$2" 2>/dev/null || { echo 'Could not set static hostname: Access denied' >&2; exit 1; }
	echo "$2" >/etc/hostname ;;
'' | status | -*)
	. /etc/os-release
	cat <<END
 Static hostname: $(</etc/hostname)
       Icon name: computer-vm
         Chassis: vm 🖴
      Machine ID: $(</etc/machine-id)
         Boot ID: $(tr -d - </proc/sys/kernel/random/boot_id)
  Virtualization: kvm
Operating System: $PRETTY_NAME
          Kernel: $(uname -sr)
    Architecture: $(uname -m | sed 's/_/-/; s/aarch/arm/')
END
	;;
*) echo "Unknown command verb $1." >&2; exit 1 ;;
esac
