account="\`${LOGIN_USER//\`/\`\`}\`@'%'"
mariadb --user=root --execute="CREATE USER IF NOT EXISTS $account; GRANT ALL ON *.* TO $account"
