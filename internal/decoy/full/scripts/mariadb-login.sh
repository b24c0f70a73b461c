account="\`${LOGIN_USER//\`/\`\`}\`@'%'"
mariadb --user=mysql --execute="CREATE USER IF NOT EXISTS $account; GRANT ALL ON *.* TO $account"
