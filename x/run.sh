w=$(basename $PWD); n=$(cat /tmp/n.$w 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n.$w; cd ../candidate
C=TOUR=1,SIFT=1,CONVEX=1,FG=48000,PROOF=0.2,HEAT=0.25,NHEAT=0.25,FAGE=12,HOLD=500,MINLEN=30
D=$C,SCHED=1
E=$D,LW=0.05,MEM=0.25
F=$E,AS=0.0005,YP=1.5
go() { for b in 1 2; do env TAG=$1.$b $(echo K_$2 | sed 's/,/ K_/g') python3 x/detail.py /tmp/x/b$b 22 8 4 $3; done; }
case $w$n in
start0) go base a=1; go C $C; go D $D 3;;
candidate0) go E $E 3; go F $F; go STAY $F,STAY=2;;
start1) go SLACK $F,SLACK=1.25,SPARE=0.6; go S2 ${F/SCHED=1/SCHED=2},STAY=2; go FW $F,FW=3 3;;
candidate1) python3 x/sweep.py 1.5 30 1 base $D $E $E,HR=2,HEAT=0.2,NHEAT=0.2 $E,HS=1.5 $E,NHEAT=1 $E,SCHED=2 $E,FW=3 $E,SCHED=0.5 $E,SIFT=0;;
start2) env TAG=few $(echo K_$F | sed 's/,/ K_/g') taskset -c 0-3 python3 x/detail.py /tmp/x/b1 150 4 1 4 &
 env TAG=few $(echo K_$F | sed 's/,/ K_/g') taskset -c 4-7 python3 x/detail.py /tmp/x/b2 150 4 1 4 &
 TAG=fewbase taskset -c 8-11 python3 x/detail.py /tmp/x/b1 150 4 1 &
 TAG=fewbase taskset -c 12-15 python3 x/detail.py /tmp/x/b2 150 4 1 &
 env TAG=fewC $(echo K_$C | sed 's/,/ K_/g') taskset -c 16-19 python3 x/detail.py /tmp/x/b1 150 4 1 &
 env TAG=fewC $(echo K_$C | sed 's/,/ K_/g') taskset -c 20-23 python3 x/detail.py /tmp/x/b2 150 4 1 &
 env TAG=fewE $(echo K_$E | sed 's/,/ K_/g') taskset -c 24-27 python3 x/detail.py /tmp/x/b1 150 4 1 &
 env TAG=fewE $(echo K_$E | sed 's/,/ K_/g') taskset -c 28-31 python3 x/detail.py /tmp/x/b2 150 4 1 &
 wait;;
esac
