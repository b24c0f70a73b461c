version: 1
hosts:
  - name: vm-1
    tier: full
    command: [unshare, --mount, --uts, --pid, --mount-proc, --kill-child, sh, sshd.sh, "22"]
    services: {ssh: {port: 22, user: root, private_key_file: key}}
