# redis-cli starts with COMMAND DOCS, whose reply has another order in each server
# process and would diverge. Both hosts therefore disable COMMAND.
version: 1
protocols:
  redis:
    request: &frame {type: line, byte_count: '^\$(\d+)$', element_count: '^\*(\d+)$'}
    reply: *frame
hosts:
  - name: redis-cheap
    tier: cheap
    command: [redis-server, --protected-mode, "no", --save, "", --rename-command, COMMAND, "", --rename-command, EVAL, ""]
    services: {redis: {port: 6379}}
  - name: redis-full
    tier: full
    command: [redis-server, --protected-mode, "no", --save, "", --rename-command, COMMAND, ""]
    services: {redis: {port: 6379}}
  - name: unknown-server
    tier: cheap
    command: [redis-server, --protected-mode, "no", --save, "", --port, "7000"]
    services: {raw: {port: 7000}}
