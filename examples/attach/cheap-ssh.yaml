version: 1
hosts:
  - name: third-party-1
    tier: cheap
    command: [unshare, --mount, --uts, --pid, --mount-proc, --kill-child, sh, sshd.sh, "2222"]
    services: {ssh: {port: 2222, user: root, private_key_file: key}}
