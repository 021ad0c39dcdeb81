w=$(basename $PWD); n=$(cat /tmp/n.$w 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n.$w; cd ../candidate
go() { for b in 1 2 1 2; do env TAG=$1.$b $(echo K_$1 | sed 's/,/ K_/g') python3 x/detail.py /tmp/x/b$b 22 8 4 $2; done; }
case $w$n in
start0) go a=1 4;;
candidate0) go Q=0,P=0,L=0; go K=3;;
start1) go AS=0.0005,YP=1.5 4;;
candidate1) go AS=0.0005,YP=1.5,K=3 4;;
start2) go AS=0.0005,YP=1.5,K=8,H=2 4;;
candidate2) go AS=0.0005,YP=1.5,K=3,LW=0.05,MEM=0.25;;
esac
