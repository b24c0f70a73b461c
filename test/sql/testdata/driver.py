"""Keeps a transaction open across a handoff with psycopg2 or PyMySQL.

It prints "ready" before the statement that escalates, and waits for a line on stdin.
"""
import sys

import psycopg2
import pymysql

protocol, host, user, password, database, use_tls, prelude = sys.argv[1:]
login = {"host": host, "user": user, "password": password, "database": database}
if protocol == "postgres":
    connection = psycopg2.connect(**login, sslmode="require" if use_tls == "true" else "disable")
    id_function, connection_id = "pg_backend_pid()", connection.get_backend_pid()
else:
    connection = pymysql.connect(**login, ssl={"check_hostname": False} if use_tls == "true" else None)
    id_function, connection_id = "connection_id()", connection.thread_id()
cursor = connection.cursor()
for statement in prelude.split(";")[:-1]:
    cursor.execute(statement)
cursor.execute("CREATE TEMPORARY TABLE t (id int, body text)")
cursor.execute("INSERT INTO t VALUES (%s, %s)", (1, "it's é"))
connection.commit()
cursor.execute("INSERT INTO t VALUES (%s, %s)", (2, None))
print("ready", flush=True)
sys.stdin.readline()

cursor.execute(f"SELECT sum(id), concat('id=', {id_function}) FROM t")
total, label = cursor.fetchone()
connection.rollback()
cursor.execute("SELECT body FROM t")
print(total, label == f"id={connection_id}", list(cursor.fetchall()))
