# System-wide .bashrc file for interactive bash(1) shells.

[ -r /run/systemd/session ] && . /run/systemd/session

# If not running interactively, don't do anything
[ -z "$PS1" ] && return

shopt -s checkwinsize
PS1='${debian_chroot:+($debian_chroot)}\u@\h:\w\$ '
