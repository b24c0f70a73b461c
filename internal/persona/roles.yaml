# The shipped roles. All values are made up, and all names are in reserved domains.
- name: gateway
  protocols: [modbus, s7comm]
  hostname: plc-gw-{site}-{number}
  files:
    /etc/plantgw/gateway.conf: |
      [gateway]
      name = {hostname}
      poll_interval_ms = 250

      [line2-filler]
      address = 10.40.2.11
      rack = 0
      slot = 2

      [historian]
      url = https://historian.plant.internal:8443
      user = gw_writer
      password = {secret}
    /var/plantgw/tags.csv: |
      tag,area,address,type,unit
      TANK1_LEVEL,holding,0,uint16,mm
      TANK1_TEMP,holding,1,uint16,0.1C
      PUMP2_RUN,coil,0,bool,
      VALVE7_OPEN,coil,1,bool,
    ~/maintenance.txt: |
      Stop the line on the HMI before writing to DB1.
      Engineering station: 10.40.2.50, login {user}
    /root/.bash_history: |
      cat /etc/plantgw/gateway.conf
      ping -c 3 10.40.2.11
      ss -ltn

- name: database
  protocols: [postgres, mysql]
  hostname: db-{site}-{number}
  database: billing
  sql_seed: |
    CREATE TABLE customers (id int PRIMARY KEY, company varchar(80), email varchar(80), plan varchar(16));
    INSERT INTO customers VALUES (1041, 'Harbor Freight Lines', 'accounts@harbor.example', 'enterprise'),
      (1042, 'Alder Dental Group', 'office@alder.example', 'standard'), (1057, 'Ridge Valley Foods', 'ap@ridgevalley.example', 'standard');
    CREATE TABLE invoices (id int PRIMARY KEY, customer_id int, amount numeric(10, 2), status varchar(8));
    INSERT INTO invoices VALUES (88201, 1041, 18400.00, 'paid'), (88202, 1042, 960.00, 'paid'), (88219, 1057, 2310.50, 'overdue');
    CREATE TABLE api_keys (service varchar(32) PRIMARY KEY, token varchar(64));
    INSERT INTO api_keys VALUES ('payment_gateway', 'live_{secret}');
  files:
    /root/backup.sh: |
      #!/bin/sh
      # Nightly copy of billing from {hostname}
      set -e
      export RSYNC_PASSWORD={secret}
      rsync -a /var/dumps/ rsync://dbbackup@backup.corp.internal/billing/
    /var/dumps/README: |
      Dumps are removed after their upload to backup.corp.internal.
    ~/migration-notes.txt: |
      The reporting replica still needs the new api_keys table.
    /root/.bash_history: |
      df -h
      sh /root/backup.sh
      ls -l /var/dumps

- name: mail
  protocols: [smtp]
  hostname: mx-{site}-{number}
  files:
    /etc/relay/credentials: |
      [smtp.relay.example]:587 {hostname}@corp.example:{secret}
    ~/mbox: |
      From helpdesk@corp.example Tue Mar  5 09:12:44 2024
      From: Helpdesk <helpdesk@corp.example>
      To: {user}@corp.example
      Subject: Your VPN account

      Your account on vpn.corp.example has been reset. The password is that of the mail relay.
    /root/.bash_history: |
      mailq
      cat /etc/relay/credentials
      postfix reload

- name: web
  hostname: web-{site}-{number}
  files:
    /var/www/shop/.env: |
      APP_ENV=production
      APP_URL=https://shop.corp.example
      DB_HOST=db.corp.internal
      DB_DATABASE=billing
      DB_USERNAME=shop
      DB_PASSWORD={secret}
    /var/www/shop/index.html: |
      <!doctype html>
      <title>Maintenance</title>
      <p>The shop will be back shortly.</p>
    ~/deploy.sh: |
      #!/bin/sh
      rsync -a --exclude .env {user}@build.corp.internal:releases/shop/ /var/www/shop/
    /root/.bash_history: |
      cd /var/www/shop
      cat .env
      df -h

- name: application
  hostname: app-{site}-{number}
  files:
    /etc/orders/service.yaml: |
      node: {hostname}
      queue: amqp://orders:{secret}@mq.corp.internal/orders
      workers: 6
    ~/.netrc: |
      machine git.corp.internal login {user} password {secret}
    /root/.bash_history: |
      free -m
      cat /etc/orders/service.yaml
      uptime
