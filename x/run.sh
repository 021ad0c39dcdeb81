w=$(basename $PWD); n=$(cat /tmp/n.$w 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n.$w; X="python3 ../candidate/x/detail.py"
case $n in
0) for b in 7 8; do TAG=$b $X /tmp/x/b$b 22 8 4; done;;
1) i=0; for b in 7 8 9 10 7 8 9 10; do O=; [ $i -ge 6 ] && O=--rules=/tmp/x/nam.rules; OPT=$O TAG="few$b$O" taskset -c $((4*i))-$((4*i+3)) $X /tmp/x/b$b 60 4 1 & i=$((i+1)); done | sort;;
2) for b in 9 10; do TAG=$b $X /tmp/x/b$b 22 8 4; done;;
esac
