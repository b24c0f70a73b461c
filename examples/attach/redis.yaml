# Only the full host permits EVAL. SAVE cannot write to /proc, so no keys outlive a reset.
version: 1
protocols:
  redis:
    request: &frame {type: line, byte_count: '^\$(\d+)$', element_count: '^\*(\d+)$'}
    reply: *frame
    read_only: '(?i)^(ping|info|get|keys|command|config get)( |$)'
hosts:
  - name: redis-cheap
    tier: cheap
    command: [redis-server, --protected-mode, "no", --save, "", --dir, /proc, --user, default, "on", nopass, "~*", +@all, -eval]
    services: {redis: {port: 6379}}
  - name: redis-full
    tier: full
    command: [redis-server, --protected-mode, "no", --save, "", --dir, /proc]
    services: {redis: {port: 6379}}
  - name: unknown-server
    tier: cheap
    command: [redis-server, --protected-mode, "no", --save, "", --dir, /proc, --port, "7000"]
    services: {raw: {port: 7000}}
