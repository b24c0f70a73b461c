# smtpd starts with the first connection, and so reads this.
echo "myhostname = $HOSTNAME" >>/etc/postfix/main.cf
touch --reference=/etc/passwd /etc/postfix/main.cf
