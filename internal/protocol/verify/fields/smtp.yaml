version: 1
protocol: smtp
types:
  # Postfix's short and long queue ids.
  queue_id: {check: token, pattern: '[0-9A-F]{6,16}|[0-9B-Zb-y]{10,11}z[0-9B-Zb-y]{1,8}'}
  exim_message_id: {check: token, pattern: '[0-9A-Za-z]{6}-[0-9A-Za-z]{6,11}-[0-9A-Za-z]{2,4}', same_length: true}
rules:
  - fields:
      - '^250 2\.0\.0 Ok: (?:\d+ bytes )?queued as {queue_id}$'
      - '^250 OK id={exim_message_id}$'
      - '^220 .* {date} [+-]\d{4}$'
