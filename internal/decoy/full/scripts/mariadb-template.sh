# Writes MariaDB's configuration and data directory. Every slot gets a copy in
# memory, so it has a small redo log and small buffers.
OPENSSL_CONF=/dev/null openssl req -x509 -newkey ed25519 -noenc -subj /CN=localhost -keyout /var/lib/mysql/server-key.pem -out /var/lib/mysql/server-cert.pem
cat >/var/lib/mysql/my.cnf <<END
[mariadbd]
port = $PORT
pid-file = /run/mysqld/mysqld.pid
character-set-server = utf8mb4
collation-server = utf8mb4_general_ci
skip-name-resolve
ssl-cert = /var/lib/mysql/server-cert.pem
ssl-key = /var/lib/mysql/server-key.pem
aria-pagecache-buffer-size = 1M
key-buffer-size = 1M
innodb-buffer-pool-size = 16M
innodb-buffer-pool-load-at-startup = off
innodb-data-file-path = ibdata1:5M:autoextend
innodb-temp-data-file-path = ibtmp1:3M:autoextend
innodb-autoextend-increment = 1
innodb-log-buffer-size = 2M
innodb-log-file-size = 4M
innodb-use-native-aio = off
END
mariadb-install-db --defaults-file=/var/lib/mysql/my.cnf --force --auth-root-authentication-method=normal --skip-test-db --skip-name-resolve >&2
"$PROGRAM" --defaults-file=/var/lib/mysql/my.cnf --bootstrap >&2 <<'END'
FLUSH PRIVILEGES;
CREATE DATABASE scratch;
CREATE USER root@'%';
GRANT ALL ON *.* TO root@'%' WITH GRANT OPTION;
GRANT ALL ON *.* TO mysql@localhost IDENTIFIED VIA unix_socket WITH GRANT OPTION;
ALTER USER root@localhost IDENTIFIED VIA unix_socket OR mysql_native_password USING '';
UPDATE mysql.global_priv SET priv = JSON_REMOVE(priv, '$.password_last_changed') WHERE user = 'root';
END
# Without their log positions, these tables are equal on all hosts.
aria_chk --datadir=/var/lib/mysql --silent --zerofill /var/lib/mysql/mysql/help_*.MAI >&2
tar --create --directory=/ var/lib/mysql
